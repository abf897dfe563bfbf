"""Accounts for every row that a patch job returned outside its patch (R24)."""
