cotime_add_subfolders()
