//! Sparse kernels and multigrid. Nothing here knows of blocks, messages or time.
