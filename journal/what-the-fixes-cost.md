# What the fixes cost

The main job was timed from files to a checked table, in turn with 45c0c932.
