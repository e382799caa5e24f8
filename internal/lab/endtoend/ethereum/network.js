// The network that the Go test has started, and a funded key that only this file's process uses.
export const { validators, readers, key, chainId } = JSON.parse(process.env.KESTREL_NETWORK);

export const millionth = 10n ** 12n;
export const unit = 10n ** 18n;

export const socketOf = (url) => url.replace(/^http/, "ws");
