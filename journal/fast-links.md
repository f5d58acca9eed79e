# Filling fast links, and waking fewer threads
