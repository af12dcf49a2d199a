"""Converting the folder of a store that earlier versions kept with SeaweedFS. It needs no SeaweedFS."""
