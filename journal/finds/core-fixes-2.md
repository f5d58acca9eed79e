# A test of the fixes to the controllers, restores and settings

All were shown on 383d93fb. Each control passed once. "Regression" means that the script also passed once on 383f939c.
