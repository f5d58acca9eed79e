import greeter

greeter.serve("the shop")
