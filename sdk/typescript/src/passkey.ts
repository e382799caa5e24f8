import { randomBytes } from "@noble/hashes/utils.js";
import type { Address, Hex } from "./api.js";
import { fromHex, toHex } from "./bytes.js";
import { SignerError } from "./errors.js";
import { checkMembers } from "./options.js";
import { ECDSA_P256, clientDataTail } from "./p256.js";
import { type Signer, type PasskeyAssertion, addressOf, exportPublicKey } from "./signer.js";

/** ECDSA with P-256 and SHA-256, as COSE numbers it. */
const ES256 = -7;

/** All that a wallet must keep of a passkey. It holds no secret. */
export interface SavedPasskey {
  credentialId: Hex;
  publicKey: Hex;
  /** The domain that the passkey belongs to. */
  rpId: string;
}

export interface PasskeyOptions {
  /** What the user's list of passkeys calls this one. */
  name: string;
  /** The page's domain, which is the default, or a parent of it. Every site under it can ask the passkey to pay. */
  rpId?: string;
  signal?: AbortSignal;
}

/** A key that a browser's authenticator holds. It asks its user once for each purchase. */
export class Passkey implements Signer, SavedPasskey {
  readonly address: Address;

  private constructor(
    readonly credentialId: Hex,
    readonly publicKey: Hex,
    readonly rpId: string,
  ) {
    this.address = addressOf(publicKey);
  }

  /** Asks the user to make a passkey. Save its JSON, on your server too: no browser gives the public key a second time. */
  static async create(options: PasskeyOptions): Promise<Passkey> {
    checkMembers(options, { name: 1, rpId: 1, signal: 1 });
    const { name, rpId = globalThis.location?.hostname, signal } = options;
    const challenge = Uint8Array.from(randomBytes(32));
    const publicKey: PublicKeyCredentialCreationOptions = {
      rp: { id: rpId, name: rpId },
      // With an earlier user id the authenticator would replace that passkey, and its money would be lost.
      user: { id: Uint8Array.from(randomBytes(16)), name, displayName: name },
      challenge,
      pubKeyCredParams: [{ type: "public-key", alg: ES256 }],
      authenticatorSelection: { residentKey: "required", userVerification: "required" },
    };
    const { rawId, response } = await prompt((credentials) => credentials.create({ publicKey, signal }));
    checkCanPay(response as AuthenticatorAttestationResponse, challenge);
    const spki = (response as AuthenticatorAttestationResponse).getPublicKey()!;
    const key = await crypto.subtle.importKey("spki", spki, ECDSA_P256, true, ["verify"]);
    return new Passkey(toHex(new Uint8Array(rawId)), await exportPublicKey(key), rpId);
  }

  /** Restores a passkey from its JSON, without asking the user. */
  static from({ credentialId, publicKey, rpId }: SavedPasskey): Passkey {
    return new Passkey(toHex(fromHex(credentialId)), toHex(fromHex(publicKey, 65)), rpId);
  }

  async sign(challenge: Uint8Array, signal?: AbortSignal): Promise<PasskeyAssertion> {
    const publicKey: PublicKeyCredentialRequestOptions = {
      challenge: Uint8Array.from(challenge),
      rpId: this.rpId,
      allowCredentials: [{ type: "public-key", id: Uint8Array.from(fromHex(this.credentialId)) }],
      userVerification: "required",
    };
    const { response } = await prompt((credentials) => credentials.get({ publicKey, signal }));
    const { authenticatorData, clientDataJSON, signature } = response as AuthenticatorAssertionResponse;
    return {
      authenticatorData: new Uint8Array(authenticatorData),
      clientDataJSON: new Uint8Array(clientDataJSON),
      signature: new Uint8Array(signature),
    };
  }
}

/** A registration shows how its browser and authenticator will sign. Money for a passkey that validators refuse would be stuck. */
function checkCanPay(made: AuthenticatorAttestationResponse, challenge: Uint8Array): void {
  try {
    const [authenticatorData, clientDataJSON] = [
      new Uint8Array(made.getAuthenticatorData()),
      new Uint8Array(made.clientDataJSON),
    ];
    clientDataTail("webauthn.create", { authenticatorData, clientDataJSON }, challenge);
  } catch (cause) {
    throw new SignerError(`a passkey of this browser or password manager could never pay: ${(cause as Error).message}`);
  }
}

let lastPrompt: Promise<unknown> = Promise.resolve();

/** A browser refuses a second prompt while one is open, so they take turns. */
function prompt(ask: (credentials: CredentialsContainer) => Promise<Credential | null>): Promise<PublicKeyCredential> {
  const credentials = globalThis.navigator?.credentials;
  if (!credentials) throw new SignerError("passkeys need a browser, and a page from HTTPS or localhost");
  const answer = lastPrompt.then(() => ask(credentials));
  lastPrompt = answer.catch(() => {});
  return answer as Promise<PublicKeyCredential>;
}
