// Package must shortens tests where an error could only be a bug in the test.
package must

// Get returns value, and panics if there is an error.
func Get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Do panics if there is an error.
func Do(err error) { Get(0, err) }
