# T4: A test's disk image gives EIO after its power cut

Status: fixed. Found by a reviewing model.

**How it showed.** If any process made a mount namespace while a test's image was mounted, the image answered every read with EIO after the test had cut its power and mounted it again.

**Cause.** The namespace has a copy of the mount, so `umount` leaves the filesystem alive, in its shut-down state. `mount -o loop` then finds the same loop device and hands that filesystem back.

**Fix.** `Image.remount` removes the mount point, which Linux answers by ending the mount in every namespace. It waits until the loop device is free, and only then mounts again.

**Cost.** None.

**Test.** `tests/store/test_images.py`, on ext4 and XFS. Both cases failed with EIO without the fix.
