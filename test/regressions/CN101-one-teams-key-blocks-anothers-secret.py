"""The admins of two teams each set a secret of their own service with the same key, as pipelines with equal numbers do. The second is refused.
CASE=delete: the same with `secret delete`. Right: a key holds for other operators only "for the same service". The control uses two keys."""
from harness.operations import fleet, operator, service
from harness.rig import CASE, CONTROL, apply, fw, main, must_fw, need


def scenario():
    fleet()
    codes = []
    for name, port in (('web', 8080), ('blog', 8081)):
        apply(service(name=name, port=port))
        flags = *operator(f'{name}-team'), '--key', '41-secret' + name * CONTROL
        if CASE == 'delete':
            must_fw('secret', 'set', name, 'PW', input='old')
        print(name, answer := fw('secret', CASE or 'set', name, 'PW', *flags, input='password'))
        codes.append(answer[0])
    need(codes[0] == 0, 'the first team was refused')
    return codes[1] != 0


main(scenario)
