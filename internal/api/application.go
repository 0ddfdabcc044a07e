package api

import (
	"errors"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/execute"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// part is partAt for a request that names no height.
func (s *Server) part(application string) (format.Part, error) { return s.partAt(application, 0) }

// partAt finds an application for a client that knows of a height.
func (s *Server) partAt(application string, height uint64) (format.Part, error) {
	if part, ok := s.history.Book().Network().Part(application); ok {
		return part, nil
	}
	return 0, s.unknownApplication(application, height)
}

// unknownApplication returns the refusal for a name that the book lacked a moment ago. It is final only if the node knows.
func (s *Server) unknownApplication(name string, height uint64) error {
	if err := s.knowsApplications(height); err != nil {
		return err
	}
	if _, learnt := s.history.Book().Network().Part(name); learnt {
		return errCatchingUp
	}
	return refuse(apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION, "there is no application %.40q", name)
}

// knowsApplications returns a refusal unless the book must have all that the network has now, and had at a height.
func (s *Server) knowsApplications(height uint64) error {
	if err := s.current(); err != nil || uint64(s.height()) >= height {
		return err
	}
	return notReached(format.Height(height))
}

func isUnknownApplication(err error) bool {
	r, _ := errors.AsType[refusal](err)
	return r.code == apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION
}

// spareEarlyComers withdraws the final refusal of each transaction whose application has been announced, and has yet to start.
func (s *Server) spareEarlyComers(txs []*format.Tx, errs []error) {
	coming := s.history.Book().Newest()
	for i, err := range errs {
		if err == nil {
			continue
		}
		turned, ok := errors.AsType[*execute.TurnedAwayError](err)
		if ok && turned.Outcome.Code == format.CodeUnknownApplication && coming.Part(txs[i].Legs[turned.Outcome.Leg].App) >= 0 {
			errs[i] = notReached(coming.Start)
		}
	}
}
