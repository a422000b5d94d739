/** Tells when another tab has closed. Each holds a lock under its own name for as long as it lives. */

/** This tab's name, once it holds its lock. */
export function openTab(): Promise<string> {
  const tab = crypto.randomUUID();
  return new Promise((resolve) => void navigator.locks.request(tab, () => new Promise(() => resolve(tab))));
}

const watched = new Set<string>();

/** Only the first call for a tab counts, until that tab has closed. */
export function whenClosed(tab: string, closed: () => void): void {
  if (watched.has(tab)) return;
  watched.add(tab);
  void navigator.locks.request(tab, () => {
    closed();
    watched.delete(tab);
  });
}
