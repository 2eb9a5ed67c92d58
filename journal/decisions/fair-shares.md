# Fair shares
