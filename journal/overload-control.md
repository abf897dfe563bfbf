# One overload design for the data path

Measurements follow.
