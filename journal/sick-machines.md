# Sick machines
