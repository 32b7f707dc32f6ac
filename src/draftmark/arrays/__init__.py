"""Operations on Arrow tables and NumPy arrays that several layers share."""
