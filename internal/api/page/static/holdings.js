// Finds the keys under which applications may keep an account's assets. State cannot be listed, so the
// page must know each asset's name: those of the genesis, and those that the account's history names.

import * as node from './node.js';
import {call} from './persist.js';
import {bytesOf} from './verify.js';

const maxPages = 5; // of a history, with pageLength entries each
const pageLength = 200;
const maxNamedAssets = 100; // Anyone can put a transaction into an account's history.

// holdingKeys returns the keys of every table that is keyed by an account and an asset. Unless whole
// is true, the account may hold assets of other applications that the history has not named.
export async function holdingKeys(network, applications, address) {
  let described = true;
  const schemas = await Promise.all(applications.map(application => call('GetSchema', {application}).then(({schema}) => JSON.parse(schema ?? '{}'), () => {
    described = false;
    return {};
  })));
  const named = await namedAssets(network, address, application => schemas[applications.indexOf(application)]);
  const assets = [...new Set([...network.assets ?? [], ...named.assets])];
  const isHolding = ({arguments: [holder, asset, more] = []}) => holder?.type === 'address' && asset?.name === 'asset' && asset.type === 'text' && !more;
  const keys = applications.flatMap((application, i) => (schemas[i].tables ?? []).filter(isHolding)
    .flatMap(table => assets.map(asset => ({application, key: `${table.name} @${address} ${JSON.stringify(asset)}`}))));
  return {keys, whole: named.whole && described};
}

// assetsIn returns a call's arguments that its schema calls assets, and any word that names an application's asset, such as bonds-XS2.
function assetsIn(network, call, {methods = []} = {}) {
  const [method, ...words] = call.match(/"(?:[^"\\]|\\.)*"|\S+/g) ?? [];
  const fields = methods.find(({name}) => name === method)?.arguments ?? [];
  return words.map(word => word.replaceAll('"', '')).filter((word, i) =>
    /^[\w.-]+$/.test(word) && (fields[i]?.type === 'text' && fields[i].name.includes('asset') || network.applications.includes(/^(.+)-[^-]+$/.exec(word)?.[1])));
}

// namedAssets returns the assets that the calls in an account's history name, the newest first.
async function namedAssets(network, address, schemaOf) {
  const sdk = await import('./client.js');
  const assets = new Set();
  try {
    for (let pages = 0, cursor; pages < maxPages; pages++) {
      const page = await node.call('GetHistory', {account: address, newestFirst: true, limit: pageLength, cursor});
      const legs = (page.entries ?? []).flatMap(entry => sdk.decodeTransaction(bytesOf(entry.transaction)).body.legs);
      for (const asset of legs.flatMap(leg => assetsIn(network, sdk.showLeg(leg), schemaOf(leg.application)))) assets.add(asset);
      if (assets.size > maxNamedAssets) break;
      if (page.done) return {assets, whole: Number(page.oldestHeight ?? 0) <= 1};
      cursor = page.next;
    }
  } catch {
    // The section with the history says what is wrong.
  }
  return {assets: [...assets].slice(0, maxNamedAssets), whole: false};
}

// withoutUnknownAssets leaves out the empty fields that a record has for currencies which this network lacks.
export function withoutUnknownAssets(network, answer) {
  const isUnknown = ({name, text}) => {
    const unit = /^0\.00 (\S+)$/.exec(text)?.[1];
    return unit && name.split(/[._]/).includes(unit) && !network.assets?.includes(unit);
  };
  return answer.fields ? {...answer, fields: answer.fields.filter(field => !isUnknown(field))} : answer;
}
