# Networks
