# For make.py. The archives hold their own copies.
coppice_bare_metal(stored_data_guest guest.cc)
set_target_properties(stored_data_guest_kernel PROPERTIES EXCLUDE_FROM_ALL OFF)
coppice_bare_metal_amd64(stored_data_guest_amd64 guest.cc)
