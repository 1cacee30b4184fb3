"""Linux, files, threads and descriptors. Nothing here knows about a grid."""
