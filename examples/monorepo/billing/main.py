import greeter

greeter.serve("billing")
