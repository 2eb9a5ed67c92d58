# Writing a chunk while it arrives

**Problem.** A keeper's disk stood idle until the last piece had come and the whole chunk had been hashed.
