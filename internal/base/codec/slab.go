package codec

// A Slab cuts many short slices from few allocations, so each keeps its neighbours in memory.
// Its first allocation has no room to spare, and each later one doubles. The zero value is ready.
type Slab[T any] struct {
	free []T
	size int
}

const maxSlab = 512

// Take returns an empty slice with room for n, or nil if n is zero.
func (s *Slab[T]) Take(n int) []T {
	if n == 0 {
		return nil
	}
	if len(s.free) < n {
		s.size = max(min(2*s.size, maxSlab), n)
		s.free = make([]T, s.size)
	}
	list := s.free[:0:n]
	s.free = s.free[n:]
	return list
}

// List is like [List], with the list cut from s.
func (s *Slab[T]) List(r *Reader, limit, elementBytes int, what string, read func(*Reader) T) []T {
	n := r.Count(limit, elementBytes, what)
	list := s.Take(n)[:n]
	for i := 0; i < n && r.err == nil; i++ {
		list[i] = read(r)
	}
	return list
}
