# Extents in order
