# A job only moves forward
