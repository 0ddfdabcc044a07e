package history

import (
	"tidewater.example/megablock/format"
)

// ViewRecord calls read with the encoding of a height's record, as it is stored.
// The bytes are valid only during the call. Nothing is parsed or cached, so what
// peers ask for neither costs more than its size nor displaces what the node uses.
func (s *Store) ViewRecord(height format.Height, read func(encoded []byte)) error {
	if err := s.held().check(height); err != nil {
		return err
	}
	if err := s.db.view(key(height, kindRecord), read); err != nil {
		return s.explain(height, err)
	}
	return nil
}

// ViewResults is [Store.ViewRecord] for the results of a sub-block, and fails as [Store.Results] does.
func (s *Store) ViewResults(height format.Height, part format.Part, read func(encoded []byte)) error {
	if err := s.held().check(height); err != nil {
		return err
	}
	if s.db.view(key(height, kindResults, byte(part)), read) == nil {
		return nil
	}
	// Empty results are not stored. Any others are missing, or have arrived just now.
	results, err := s.Results(height, part)
	if err == nil {
		read(results.Append(nil))
	}
	return err
}
