// An OpenID Connect provider to try sign-in with. It accepts any password, so never use it for a real fleet.
//
//   npm install --no-save oidc-provider@8
//   node provider.mjs 9400 [REDIRECT_URI...]
//
// Sign in as "ann", "bob" or "olga". They are in the groups that access.yaml names.
import { generateKeyPairSync } from 'node:crypto';
import { createRequire } from 'node:module';
import { pathToFileURL } from 'node:url';

const installed = createRequire(import.meta.url).resolve('oidc-provider'); // unlike import, this honours NODE_PATH
const { default: Provider } = await import(pathToFileURL(installed));

const [port, ...redirects] = process.argv.slice(2);
const groups = { ann: ['search-team'], bob: ['shop-team'], olga: ['operations'] };
const key = generateKeyPairSync('rsa', { modulusLength: 2048 }).privateKey.export({ format: 'jwk' });

// A native client may return to any port on loopback, and has no secret.
const client = (id) => ({
  client_id: id,
  application_type: 'native',
  token_endpoint_auth_method: 'none',
  grant_types: ['authorization_code', 'refresh_token', 'urn:ietf:params:oauth:grant-type:device_code'],
  redirect_uris: ['http://127.0.0.1/callback', ...redirects],
});

const provider = new Provider(`http://127.0.0.1:${port}`, {
  clients: [client('fleetwave'), client('another-product')],
  jwks: { keys: [key] },
  features: { deviceFlow: { enabled: true } },
  claims: { email: ['email', 'email_verified'], profile: ['groups'] },
  conformIdTokenClaims: false,
  ttl: { IdToken: (_, token) => (token.available.sub === 'hasty' ? 1 : 3600) },
  findAccount: (_, sub) => ({
    accountId: sub,
    claims: () => ({ sub, email: `${sub}@example.com`, email_verified: sub !== 'unverified', groups: groups[sub] ?? [] }),
  }),
});
provider.listen(port, '127.0.0.1', () => console.log(`The issuer is ${provider.issuer}`));
