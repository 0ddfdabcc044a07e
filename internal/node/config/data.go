package config

import "path/filepath"

// Data is a node's data directory. A node that starts on an empty one fetches
// everything from its peers. It never holds the signer's record, which no peer has.
type Data string

// Data returns the data directory that a configuration names.
func (h Home) Data(c Config) Data { return Data(h.Path(c.Data)) }

func (d Data) path(name string) string { return filepath.Join(string(d), name) }

// Engine returns the directory of the consensus engine's certificates.
func (d Data) Engine() string { return d.path("engine") }

// Batches returns the directory of the batch log.
func (d Data) Batches() string { return d.path("batches") }

// History returns the directory of results, receipts and certificates.
func (d Data) History() string { return d.path("history") }

// Activity returns the directory of the index of accounts' histories, which is made again if it is lost.
func (d Data) Activity() string { return d.path("activity") }

// ArchiveMark returns the file that keeps an archive's history from being pruned.
func (d Data) ArchiveMark() string { return d.path("history/ARCHIVE") }

// UnstartedMark returns the file that tells a validator's first start that no listed follower has ever run.
func (d Data) UnstartedMark() string { return d.path("history/UNSTARTED") }

// FullMark returns the file in which a node that stops for a full disk notes the room that it left.
func (d Data) FullMark() string { return d.path("history/FULL") }

// Evidence returns the directory in which disagreements are written down.
func (d Data) Evidence() string { return d.path("evidence") }

// Application returns the directory of a supervised application's store.
func (d Data) Application(name string) string { return d.path("applications/" + name) }

// Dirs returns the directories that lie directly in d.
func (d Data) Dirs() []string {
	return []string{d.Engine(), d.Batches(), d.History(), d.Links(), d.Activity(), d.Evidence(), d.Application("")}
}

// Links holds the proofs of the charters.
func (d Data) Links() string { return d.path("links") }
