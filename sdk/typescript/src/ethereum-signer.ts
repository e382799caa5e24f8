import type { Address } from "./api.js";
import { bytes20, fromHex, join, toHex } from "./bytes.js";
import { parseAddress } from "./money.js";
import type { Signer } from "./signer.js";

export const KIND_ETHEREUM = 4;
const WARNING = "Kestrel: this signature can spend your money or change your account's keys.";

/**
 * Lets an Ethereum wallet sign what no transaction can say, such as a change of its account's keys.
 * `signMessage` is its `personal_sign`, as in `(text) => wallet.signMessage(text)` with ethers.
 */
export class EthereumSigner implements Signer {
  /** A wallet tells only its address, which stands for the key here. */
  readonly publicKey: Address;

  constructor(
    address: string,
    private readonly signMessage: (text: string) => Promise<string>,
  ) {
    this.publicKey = parseAddress(address);
  }

  /** Returns what ends the payment: the address, r, s and v. */
  async sign(digest: Uint8Array): Promise<Uint8Array> {
    const signature = fromHex((await this.signMessage(`${WARNING}\n${toHex(digest)}`)).toLowerCase(), 65);
    signature[64] = 27 + (signature[64]! % 27); // Some hardware wallets give the bare parity.
    return join(bytes20(this.publicKey), signature);
  }
}
